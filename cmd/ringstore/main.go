// Command ringstore is the server, administration tool and load generator of a ringstore cluster.
package main

import (
	"os"

	"ringstore/internal/app/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
