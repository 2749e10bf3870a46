package http1

import "time"

// ParseTime returns the zero Time if text is in none of HTTP's formats.
func ParseTime(text string) time.Time {
	if text != "" {
		for _, layout := range [...]string{"Mon, 2 Jan 2006 15:04:05 MST", time.RFC1123Z, time.RFC850, time.ANSIC} {
			if parsed, err := time.Parse(layout, text); err == nil {
				return parsed
			}
		}
	}
	return time.Time{}
}
