package kind

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// secretRounds makes a short secret costly to guess from its hash, which any reader of a journal has.
const secretRounds = 100_000

// Address is where an outside system is reached, as hashes. The zero Address is none.
type Address struct {
	hash uint64
	// mark is what a release records, and markAt6 what one of format 6 does.
	mark, markAt6 uint32
}

// TargetAddress is that of a target's URL, which may be "".
func TargetAddress(target, text string) Address {
	to, err := url.Parse(text)
	if err != nil || text == "" {
		return Address{}
	}
	address := addressOf(target, to)
	address.markAt6 = address.mark
	return address
}

// PerformerAddress is that of any text by which an application names a place, which may be "".
func PerformerAddress(text string) Address {
	if text == "" {
		return Address{}
	}
	onMachine := strings.HasPrefix(text, "/") || strings.HasPrefix(text, "unix:") // A device or a socket.
	for _, form := range []string{text, "//" + text} {
		if to, err := url.Parse(form); !onMachine && err == nil && to.Host != "" && to.Fragment == "" {
			return addressOf("", to)
		}
	}
	address := addressOf("", &url.URL{RawQuery: url.QueryEscape(text)})
	if onMachine {
		address.mark ^= machineMark()
	}
	return address
}

// addressOf counts the user and the query, which may choose the system as well as hold a secret.
func addressOf(target string, to *url.URL) Address {
	place := sha256.Sum256([]byte(to.Host + "\x00" + to.Path))
	var rest []byte
	if to.User != nil || to.RawQuery != "" {
		parts := append(slices.Sorted(strings.SplitSeq(to.RawQuery, "&")), to.User.Username())
		rest, _ = pbkdf2.Key(sha256.New, strings.Join(parts, "&"), place[:], secretRounds, sha256.Size) // Only other lengths are refused.
	}
	address := Address{hash: chain.Digest(target, string(rest), place[:])<<32 | chain.Digest(target, "", place[:])>>32}
	address.mark = markOf(address.hash)
	// A loopback address leads to another system on each machine, as to each tractor's own controller.
	if to.Host != "" && isLoopback(to.Hostname()) {
		address.mark ^= machineMark()
	}
	return address
}

// isLoopback includes what a dialler takes for this machine: no host, and the unspecified address.
func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	name := "." + strings.ToLower(strings.TrimSuffix(host, "."))
	return host == "" || ip.IsLoopback() || ip.IsUnspecified() || strings.HasSuffix(name, ".localhost")
}

func machineMark() uint32 { return markOf(chain.Digest(machine(), "", nil) << 32) }

var machine = func() string {
	name, _ := os.Hostname()
	return name
}

// markOf leaves out the lowest bit, which a tractor of version 6 sets.
func markOf(hash uint64) uint32 { return uint32(hash>>32) &^ 1 }

// Mark is what a release of a format records of the address, or 0.
func (a Address) Mark(format uint32) uint32 {
	if format < commitment.NamesSystems {
		return a.markAt6
	}
	return a.mark
}

// Has reports whether a release that recorded a mark was for this address.
func (a Address) Has(mark uint32) bool {
	return a.mark != 0 && mark&^1 == a.mark
}

// Had is Has for an address that an operator vouches for. It also takes version 6's mark of a loopback URL, which names no machine.
func (a Address) Had(mark uint32) bool {
	return a.Has(mark) || a.markAt6 != 0 && mark&^1 == markOf(a.hash)
}
