// Package rules holds decisions of the register protocol as functions without I/O.
package rules
