package object

import "ringstore/internal/register"

func (v *objectValue) decodeState(state *register.State) error {
	if len(state.Value) == 0 && state.IsTombstone {
		return nil
	}
	return decode(state.Value, v)
}

func (v *objectValue) findCurrent() *descriptor {
	if len(v.Versions) == 0 {
		return nil
	}
	return &v.Versions[0]
}
