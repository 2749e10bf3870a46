package sched

import "os"

var experiment = os.Getenv("X")
