package register

import "os"

var experiment = os.Getenv("X")
