package register_test

import (
	"encoding/binary"
	"fmt"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/replication/register"
)

// operation reads or writes an integer register, in which 0 means deleted.
type operation struct {
	keyIndex      int
	isWrite       bool
	isConditional bool
	expected      uint64
	value         uint64
}

// outcome holds the value that a read returned or a write found.
type outcome struct {
	value     uint64
	isUnknown bool
}

func (o operation) encode() []byte {
	command := binary.BigEndian.AppendUint64(nil, o.value)
	if o.isConditional {
		command = binary.BigEndian.AppendUint64(command, o.expected)
	}
	return command
}

func decodeValue(encoded []byte) uint64 {
	if len(encoded) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(encoded)
}

// swapMachine replaces a value and returns the previous one, so a write that applies twice is visible.
type swapMachine struct{}

func (swapMachine) Apply(input register.Input) (register.Outcome, error) {
	result := register.Outcome{Result: input.Current.Value, IsConditional: len(input.Command) > 8}
	if value, expected := input.Command[:8], input.Command[8:]; len(expected) == 0 ||
		decodeValue(expected) == decodeValue(input.Current.Value) {
		result.Next = &register.State{Value: value, IsTombstone: decodeValue(value) == 0}
	}
	return result, nil
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, output any) (bool, any) {
		current, o, result := state.(uint64), input.(operation), output.(outcome)
		isValid := result.isUnknown || result.value == current
		if o.isWrite && (!o.isConditional || o.expected == current) {
			return isValid, o.value
		}
		return isValid, current
	},
	DescribeOperation: func(input, output any) string { return fmt.Sprintf("%+v -> %+v", input, output) },
}
