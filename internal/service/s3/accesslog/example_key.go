package accesslog

import "time"

// MakeExampleKey returns a key that a log object of d could get now.
func (d *Destination) MakeExampleKey() string { return d.makeKey(d.getEventDay(time.Now())) }
