package access

import (
	"slices"
	"strings"
)

// wildcardSet is MatchWildcard for any of several patterns of valid UTF-8, without backtracking. It is immutable.
type wildcardSet struct {
	// anchored holds the patterns that have * only at their end, for which MatchWildcard is linear.
	anchored []string
	// words is a shift-and automaton of the others. It has a state for the start of each pattern, and one after each byte but *.
	words []stateWord
}

// stateWord holds one bit for each of 64 states in each of its masks.
type stateWord struct {
	// A byte enters the states that the masks of both its halves have.
	lowNibbles, highNibbles [16]uint64
	// The first byte of any character enters a state of questionMarks, and its other bytes keep it. Every byte keeps a state of stars.
	questionMarks, stars uint64
	starts, ends         uint64
}

func compileWildcards(patterns []string) (set wildcardSet) {
	stateCount := 0
	addState := func() (*stateWord, uint64) {
		if stateCount%64 == 0 {
			set.words = append(set.words, stateWord{})
		}
		stateCount++
		return &set.words[len(set.words)-1], 1 << ((stateCount - 1) % 64)
	}
	for _, pattern := range patterns {
		if !strings.Contains(strings.TrimRight(pattern, "*"), "*") {
			set.anchored = append(set.anchored, pattern)
			continue
		}
		word, bit := addState()
		word.starts |= bit
		for _, symbol := range []byte(pattern) {
			switch symbol {
			case '*':
				word.stars |= bit
			case '?':
				word, bit = addState()
				word.questionMarks |= bit
			default:
				word, bit = addState()
				word.lowNibbles[symbol&15] |= bit
				word.highNibbles[symbol>>4] |= bit
			}
		}
		word.ends |= bit
	}
	return set
}

// matches takes one step for each byte of text and each 64 bytes of the patterns.
func (s wildcardSet) matches(text string) bool {
	if slices.ContainsFunc(s.anchored, func(pattern string) bool { return MatchWildcard(pattern, text) }) {
		return true
	}
	states := make([]uint64, len(s.words))
	for index := range states {
		states[index] = s.words[index].starts
	}
	for isActive := len(states) > 0; isActive && text != ""; {
		rest := skipCharacter(text)
		for offset := range len(text) - len(rest) {
			isActive = s.advanceStates(states, text[offset], offset == 0)
		}
		text = rest
	}
	for index, state := range states {
		if state&s.words[index].ends != 0 {
			return true
		}
	}
	return false
}

// advanceStates reports whether any state remains.
func (s wildcardSet) advanceStates(states []uint64, symbol byte, startsCharacter bool) bool {
	var carry, remaining uint64
	for index, state := range states {
		word, shifted := &s.words[index], state<<1|carry
		next := shifted&word.lowNibbles[symbol&15]&word.highNibbles[symbol>>4] | state&word.stars
		if startsCharacter {
			next |= shifted & word.questionMarks
		} else {
			next |= state & word.questionMarks
		}
		states[index], carry, remaining = next, state>>63, remaining|next
	}
	return remaining != 0
}
