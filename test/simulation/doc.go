// Package simulation tests the production stack below HTTP under seeded faults. docs/simulation.md
// describes the faults, the checks and what is replaced.
package simulation
