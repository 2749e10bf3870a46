package buffer

// List holds buffers that have the same owners.
type List []*Buffer

// Retain adds a reference to each buffer.
func (l List) Retain() {
	for _, b := range l {
		b.Retain()
	}
}

// Release drops a reference to each buffer.
func (l List) Release() {
	for _, b := range l {
		b.Release()
	}
}
