package builtin

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"net/url"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// secretRounds makes a short secret costly to guess from its hash, which any reader of a journal has.
const secretRounds = 100_000

func (l *logKind) addresses() (present, former map[string]uint64) {
	present, former = map[string]uint64{}, map[string]uint64{}
	for name, performer := range l.targets {
		note := func(in map[string]uint64, key, address string) {
			if to, err := url.Parse(address); err == nil && address != "" {
				in[key] = hashAddress(name, to)
			}
		}
		if c, calls := performer.(*caller); calls {
			note(present, name, c.target.URL)
			note(present, kind.CheckOf(name), c.target.CheckURL)
			note(former, name, c.target.MovedFrom)
		}
	}
	return present, former
}

// hashAddress counts the user and the query, which may choose the system as well as hold a secret.
// It counts the target's name, so that one target is seen to leave an address that another keeps.
func hashAddress(target string, to *url.URL) uint64 {
	place := sha256.Sum256([]byte(to.Host + "\x00" + to.Path))
	var rest []byte
	if to.User != nil || to.RawQuery != "" {
		parts := append(slices.Sorted(strings.SplitSeq(to.RawQuery, "&")), to.User.Username())
		rest, _ = pbkdf2.Key(sha256.New, strings.Join(parts, "&"), place[:], secretRounds, sha256.Size) // Only other lengths are refused.
	}
	return chain.Digest(target, string(rest), place[:])<<32 | chain.Digest(target, "", place[:])>>32
}
