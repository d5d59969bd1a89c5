package kind

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestALoopbackAddressIsAnotherSystemOnEachMachine(t *testing.T) {
	own := machine
	t.Cleanup(func() { machine = own })
	on := func(name, text string) Address {
		machine = func() string { return name }
		return PerformerAddress(text)
	}
	for text, shared := range map[string]bool{
		"http://127.0.0.1:9000/lift": false, "http://[::1]/": false, "localhost:9000": false, "http://cranes.example": true, "cranes:9000": true, "the quay's cranes": true,
		"http://0.0.0.0:9000": false, "[::]:9000": false, ":9000": false, "http://brake.localhost./": false, "/dev/ttyS0": false, "unix:///run/brake.sock": false,
	} {
		recorded := on("tractor-1", text).Mark(version.Current)
		require.True(t, on("tractor-1", text).Has(recorded), text)
		require.Equal(t, shared, on("s1", text).Has(recorded), text)
		require.False(t, on("tractor-1", text+"1").Has(recorded), text)
	}
}

func TestATargetKnowsTheAddressThatVersion6Recorded(t *testing.T) {
	address := TargetAddress("crane", "http://127.0.0.1:9000/lift")
	require.True(t, address.Has(address.Mark(6)))
	require.True(t, address.Has(address.Mark(6)|1), "a tractor recorded it")
	require.Zero(t, PerformerAddress("http://cranes.example").Mark(6), "version 6 would take it for a target's")
}

func TestALoopbackTargetOfFormat6IsAnotherSystemOnEachMachine(t *testing.T) {
	own := machine
	t.Cleanup(func() { machine = own })
	on := func(name string) Address {
		machine = func() string { return name }
		return TargetAddress("crane", "http://127.0.0.1:9000/lift")
	}
	require.False(t, on("s1").Has(on("tractor-1").Mark(6)), "another machine's system passes for it")
	require.False(t, on("s1").Had(on("tractor-1").Mark(6)))
	require.True(t, on("s1").Has(on("s1").Mark(6)))
}

func TestVersion6sMarkOfALoopbackTargetCountsOnlyOnAnOperatorsWord(t *testing.T) {
	for text, shared := range map[string]bool{"http://127.0.0.1:9000/lift": false, "http://cranes.example/lift": true} {
		address := TargetAddress("crane", text)
		for _, recorded := range []uint32{markOf(address.hash), markOf(address.hash) | 1} {
			require.Equal(t, shared, address.Has(recorded), text)
			require.True(t, address.Had(recorded), text)
			require.False(t, TargetAddress("crane", text+"s").Had(recorded), text)
		}
	}
	require.False(t, Address{}.Had(0))
}

func TestAPerformersMarkIsOneThatVersion6PassesOverOnTheSameClassOfHost(t *testing.T) {
	named, addressed := System{Name: "crane"}, System{Call: PerformerAddress("https://crane.example")}
	for _, onTractor := range []bool{false, true} {
		for system, other := range map[System]System{named: addressed, addressed: named} {
			sentTo := system.SentTo(6, onTractor)
			require.Zero(t, uint32(sentTo))
			require.Equal(t, !onTractor, sentTo>>32&1 == 1, "version 6 heeds odd marks on a tractor, and even ones on a server")
			require.True(t, system.NamedAt6(sentTo) && !system.AnotherNamedAt6(sentTo))
			require.True(t, other.AnotherNamedAt6(sentTo) && !other.NamedAt6(sentTo))
		}
	}
}
