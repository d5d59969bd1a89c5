package subject

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// KeysMeant returns the chosen keys that an outside system's record may stand for, and none for a key that the runtime made.
// A header has a key percent-encoded, and nothing says whether the record was decoded since. So both readings count.
func KeysMeant(site, seen string) (keys []string, _ error) {
	decoded, err := url.PathUnescape(seen)
	if err != nil {
		decoded = seen
	}
	var invalid error
	for _, text := range slices.Compact([]string{decoded, seen}) {
		if strings.Contains(strings.ToLower(text), chosenKeyMark) && !strings.HasPrefix(text, site+chosenKeyMark) {
			return nil, fmt.Errorf("%.100q has %s, but does not begin with %s; take away what comes before that, or leave out another site's key, "+
				"or put %[3]s in front if the application chose all of it", seen, chosenKeyMark, site+chosenKeyMark)
		}
		key, chosen := ChosenKey(site, text)
		if !chosen {
			return nil, nil
		}
		if err := CheckName("the key", key); err != nil {
			invalid = cmp.Or(invalid, err)
		} else {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, invalid
	}
	return keys, nil
}
