package node_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// billing is a kind whose subjects charge under chosen keys, and ask about them.
type billing struct {
	kind   *tessel.Kind[int]
	charge *tessel.ActionType[int, string]
	lookup *tessel.LookupType[int, string]
	bill   *tessel.CommandType[string, tessel.None]
	// ask takes a key's owner, which may be empty.
	ask *tessel.CommandType[string, tessel.None]

	charges, closed, used atomic.Int32
}

const invoice = "invoice-1"

func newBilling() *billing {
	b := &billing{kind: tessel.Define[int]("bill")}
	b.charge = tessel.Action[int, string](b.kind, "charge", nil)
	b.lookup = tessel.Lookup(b.kind, "look", func(_ *tessel.Decision, _ int, found tessel.Finding[string]) {
		if found.Closed {
			b.closed.Add(1)
		} else if found.Used {
			b.used.Add(1)
		}
	})
	b.bill = tessel.Command(b.kind, "bill", func(d *tessel.Decision, _ int, key string) error {
		b.charge.Owe(d, key, tessel.Key(key))
		return nil
	})
	b.ask = tessel.Command(b.kind, "ask", func(d *tessel.Decision, _ int, owner string) error {
		if owner == "" {
			b.lookup.Ask(d, invoice, "")
		} else {
			b.lookup.AskAbout(d, owner, invoice, "")
		}
		return nil
	})
	return b
}

// bank is a performer with a table of keys of its own. Its calls and checks end as answer says, once it has charged.
func (b *billing) bank(system, home string, answer error) tessel.Performer[string] {
	var charged sync.Map
	return tessel.Performer[string]{
		System: system, KeyHome: home,
		Do: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
			charged.Store(call.IdempotencyKey, true)
			b.charges.Add(1)
			return nil, answer
		},
		Check: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
			if _, seen := charged.Load(call.IdempotencyKey); seen {
				return nil, answer
			}
			return nil, tessel.Failed(errors.New("closed"))
		},
	}
}

func (b *billing) hosted(t *testing.T, charges, looks tessel.Performer[string]) []kind.Hosted {
	bound, err := b.kind.Bind(b.charge.With(charges), b.lookup.At(looks))
	require.NoError(t, err)
	return []kind.Hosted{bound.Hosted()}
}

func (b *billing) inTwoSites(t *testing.T, homes map[string]string) (map[string]*nodetest.Site, *client.Client) {
	sites := b.twoSites(t, homes)
	for _, name := range []string{"south", "north"} {
		sites[name].Found().Start(name + "-worker")
		time.Sleep(3 * time.Second)
	}
	return sites, sites["north"].Client()
}

// twoSites are north and south, not yet founded, whose subjects run on workers. It reads their key homes at each start.
func (b *billing) twoSites(t *testing.T, homes map[string]string) map[string]*nodetest.Site {
	net := nodetest.NewNetwork(1)
	sites, others := map[string]*nodetest.Site{}, map[string]node.OtherSite{}
	for _, name := range []string{"north", "south"} {
		sites[name] = nodetest.NewSite(t, net, name, 3)
		others[name] = node.OtherSite{Servers: sites[name].Founders, Shards: 1}
	}
	for _, name := range []string{"north", "south"} {
		sites[name].Adjust = func(cfg *node.Config) {
			if bank := b.bank("bank", homes[name], nil); cfg.Name == name+"-worker" {
				cfg.Shards, cfg.DataDir, cfg.Kinds = 1, "", b.hosted(t, bank, bank)
			} else {
				cfg.Shards, cfg.Others = 1, others
			}
		}
	}
	return sites
}

func TestTwoSitesDoNotEachRunAChosenKey(t *testing.T) {
	t.Parallel()
	for home, want := range map[string]struct {
		north, south string
		charges      int32
	}{"": {"several sites", "several sites", 0}, "north": {"", "belong to site north", 1}, tessel.EachSite: {"", "", 2}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBilling()
			_, c := b.inTwoSites(t, map[string]string{"north": home, "south": home})
			_, _, north := b.bill.Send(t.Context(), c, "north/bill/a", invoice)
			_, _, south := b.bill.Send(t.Context(), c, "south/bill/a", invoice)
			time.Sleep(3 * time.Second)
			require.Equal(t, want.charges, b.charges.Load(), "with the home %q", home)
			for err, text := range map[*error]string{&north: want.north, &south: want.south} {
				if text == "" {
					require.NoError(t, *err)
				} else {
					require.ErrorContains(t, *err, text)
				}
			}
		})
	}
}

func TestSitesThatDisagreeOnAKeyHomeRunNoKeyOutsideIt(t *testing.T) {
	t.Parallel()
	for _, souths := range []string{tessel.EachSite, "south"} {
		synctest.Test(t, func(t *testing.T) {
			b, homes := newBilling(), map[string]string{"north": "north", "south": souths}
			sites, c := b.inTwoSites(t, homes)
			for _, subject := range []string{"north/bill/a", "south/bill/a"} {
				_, _, err := b.bill.Send(t.Context(), c, subject, invoice)
				require.NoError(t, err)
			}
			time.Sleep(5 * time.Second)
			require.Zero(t, b.charges.Load())
			status, err := sites["south"].Client().Admin().GetSite(t.Context(), nil)
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status), "belong to site north")

			homes["south"] = "north"
			sites["south"].Kill("south-worker")
			sites["south"].Start("south-worker")
			time.Sleep(15 * time.Second)
			require.Zero(t, b.charges.Load(), "south was free to run keys until it heard of north")
			require.NoError(t, completeImport(t, sites["north"], "south"))
			require.EqualValues(t, 1, b.charges.Load())
		})
	}
}

func TestASiteThatRestartsAloneRemembersAnothersKeyHome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		sites, _ := b.heldInTheSouth(t)
		south := sites["south"].Servers()
		sites["north"].Kill(sites["north"].Servers()...)
		sites["south"].Kill(south...)
		sites["south"].Start(south...)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 1, b.charges.Load(), "both sites ran the key")
	})
}

// heldInTheSouth has north run the key at home, and south, which had accepted that and now says otherwise, wait with it.
func (b *billing) heldInTheSouth(t *testing.T) (map[string]*nodetest.Site, map[string]string) {
	homes := map[string]string{"north": "north", "south": "north"}
	sites, c := b.inTwoSites(t, homes)
	homes["south"] = tessel.EachSite
	sites["south"].Kill("south-worker")
	sites["south"].Start("south-worker")
	for _, subject := range []string{"north/bill/a", "south/bill/a"} {
		_, _, err := b.bill.Send(t.Context(), c, subject, invoice)
		require.NoError(t, err)
	}
	time.Sleep(5 * time.Second)
	require.EqualValues(t, 1, b.charges.Load())
	return sites, homes
}

func TestAKeyHomeOutlastsTheAbsenceOfTheHostsThatNameIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		sites, _ := b.heldInTheSouth(t)
		north := sites["north"]
		north.Kill("north-worker")
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 1, b.charges.Load(), "both sites ran the key")
		servers := north.Servers()
		north.Kill(servers...)
		north.Start(servers...)
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 1, b.charges.Load(), "both sites ran the key")
	})
}

func TestARememberedKeyHomeEndsWhenItsSiteWithdrawsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		sites, homes := b.heldInTheSouth(t)
		north, south := sites["north"].Servers(), sites["south"].Servers()
		sites["north"].Kill(north...)
		sites["south"].Kill(south...)
		sites["south"].Start(south...)
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 1, b.charges.Load())
		homes["north"] = tessel.EachSite
		sites["north"].Start(north...)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 2, b.charges.Load(), "the key is now each site's own")
	})
}

func TestALookupFromAnotherSiteIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		_, c := b.inTwoSites(t, map[string]string{"north": tessel.EachSite, "south": tessel.EachSite})
		_, _, err := b.bill.Send(t.Context(), c, "north/bill/a", invoice)
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, _, named := b.ask.Send(t.Context(), c, "south/bill/b", "north/bill/a")
		_, _, unnamed := b.ask.Send(t.Context(), c, "south/bill/b", "")
		_, _, atHome := b.ask.Send(t.Context(), c, "north/bill/b", "north/bill/a")
		time.Sleep(3 * time.Second)
		require.Zero(t, b.closed.Load(), "a used key was called closed")
		require.ErrorContains(t, named, "a subject of that site must ask")
		require.ErrorContains(t, unnamed, "AskAbout")
		require.NoError(t, atHome)
		require.EqualValues(t, 1, b.used.Load())
	})
}

func TestALookupCallsNoKeyClosedThatItsSystemMayHaveForgotten(t *testing.T) {
	t.Parallel()
	for answer, used := range map[error]int32{nil: 1, errSilence: 0} {
		synctest.Test(t, func(t *testing.T) {
			b, s := newBilling(), nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
			b.charge.Deduplicated(4 * time.Second)
			forgetful := b.bank("bank", "", nil)
			kinds := b.hosted(t, b.bank("bank", "", answer), forgetful)
			s.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = kinds, 1 }
			c := s.Found().Client()
			_, _, err := b.bill.Send(t.Context(), c, "s/bill/a", invoice)
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
			_, _, err = b.ask.Send(t.Context(), c, "s/bill/b", "")
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
			require.Zero(t, b.closed.Load(), "a used key was called closed")
			require.Equal(t, used, b.used.Load())
		})
	}
}

func TestALookupAtAnotherSystemCallsNoUsedKeyClosed(t *testing.T) {
	t.Parallel()
	for answer, used := range map[error]int32{nil: 1, errSilence: 0} {
		synctest.Test(t, func(t *testing.T) {
			b, s := newBilling(), nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
			kinds := b.hosted(t, b.bank("old-bank", "", answer), b.bank("new-bank", "", nil))
			s.Adjust = func(cfg *node.Config) { cfg.Kinds = kinds }
			c := s.Found().Client()
			_, _, err := b.bill.Send(t.Context(), c, "s/bill/a", invoice)
			require.NoError(t, err)
			time.Sleep(time.Second)
			_, _, err = b.ask.Send(t.Context(), c, "s/bill/b", "")
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			require.EqualValues(t, 1, b.charges.Load())
			require.Zero(t, b.closed.Load(), "a used key was called closed")
			require.Equal(t, used, b.used.Load())
		})
	}
}

func (b *billing) billIn(t *testing.T, site *nodetest.Site, key string) {
	_, _, err := b.bill.Send(t.Context(), site.Client(), site.Name+"/bill/"+key, key)
	require.NoError(t, err)
	time.Sleep(10 * time.Second)
}

func TestSitesThatDisagreeAndNeverMetDoNotBothRunAKey(t *testing.T) {
	t.Parallel()
	for souths, charges := range map[string]int32{tessel.EachSite: 1, "south": 0} {
		synctest.Test(t, func(t *testing.T) {
			b := newBilling()
			sites := b.twoSites(t, map[string]string{"north": "north", "south": souths})
			north, south := sites["north"], sites["south"]
			south.Found().Start("south-worker")
			b.billIn(t, south, invoice)
			south.Kill(south.Servers()...)
			north.Found().Start("north-worker")
			b.billIn(t, north, invoice)
			require.Equal(t, charges, b.charges.Load(), "both sites ran the key")
			status, err := north.Client().Admin().GetSite(t.Context(), nil)
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status), "south has not")

			south.Start(south.Server(1), south.Server(2), south.Server(3))
			time.Sleep(20 * time.Second)
			south.Start("south-worker")
			time.Sleep(10 * time.Second)
			require.Equal(t, charges, b.charges.Load(), "both sites ran the key once they met")
		})
	}
}

func TestAKeyHomeThatWasAcceptedNeedsNoOtherSiteUntilItIsRestored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		sites, _ := b.inTwoSites(t, map[string]string{"north": "north", "south": "north"})
		north, south := sites["north"], sites["south"]
		northern, southern := north.Servers(), south.Servers()
		south.Kill(southern...)
		north.Kill(northern...)
		north.Start(northern...)
		b.billIn(t, north, "first")
		require.EqualValues(t, 1, b.charges.Load())

		file := north.Backup()
		north.Kill("north-worker")
		north.Restore(file)
		north.Start("north-worker")
		north.CloseLoss()
		north.AllowUndated()
		b.billIn(t, north, "second")
		require.EqualValues(t, 1, b.charges.Load(), "a restored site cannot know that it is still the home")
		south.Start(southern...)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 2, b.charges.Load())
	})
}

func TestASiteThatRunsNoSuchActionAcceptsAKeyHome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		sites := b.twoSites(t, map[string]string{"north": "north"})
		sites["south"].Found()
		sites["north"].Found().Start("north-worker")
		b.billIn(t, sites["north"], invoice)
		require.EqualValues(t, 1, b.charges.Load())
	})
}

// moveHome restarts both workers with another key home.
func moveHome(sites map[string]*nodetest.Site, homes map[string]string, to string) {
	for name, site := range sites {
		homes[name] = to
		site.Kill(name + "-worker")
		site.Start(name + "-worker")
	}
	time.Sleep(4 * time.Second)
}

func completeImport(t *testing.T, site *nodetest.Site, from string, keys ...string) error {
	_, err := site.Client().Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{FromSite: from, Keys: keys, Complete: true})
	time.Sleep(4 * time.Second)
	return err
}

func TestAKeyDoesNotRunAgainAfterItsHomeChanges(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"north", tessel.EachSite} {
		synctest.Test(t, func(t *testing.T) {
			b, homes := newBilling(), map[string]string{"north": first, "south": first}
			sites, _ := b.inTwoSites(t, homes)
			north, south := sites["north"], sites["south"]
			b.billIn(t, north, invoice)
			require.Error(t, completeImport(t, south, "north"), "north may still run more")

			moveHome(sites, homes, "south")
			b.billIn(t, south, invoice)
			b.billIn(t, south, "second")
			require.EqualValues(t, 1, b.charges.Load(), "the new home ran a key before it had the old one's")
			status, err := south.Client().Admin().GetSite(t.Context(), nil)
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status), "--from-site north --complete")

			require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
			require.EqualValues(t, 2, b.charges.Load(), "only the second key is new")
		})
	}
}

func TestAHomeThatReturnsWaitsForTheKeysThatWereUsedMeanwhile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, homes := newBilling(), map[string]string{"north": "north", "south": "north"}
		sites, _ := b.inTwoSites(t, homes)
		north, south := sites["north"], sites["south"]
		moveHome(sites, homes, "south")
		require.NoError(t, completeImport(t, south, "north"))
		absent := south.Server(1)
		south.Kill(absent)
		moveHome(sites, homes, "north")
		require.NoError(t, completeImport(t, north, "south"))
		b.billIn(t, north, invoice)
		moveHome(sites, homes, "south")
		south.Start(absent)
		b.billIn(t, south, invoice)
		require.EqualValues(t, 1, b.charges.Load(), "the first import passed for the second")
	})
}

func TestAHomeWhoseClockWasAheadStillNoticesThatAnotherSiteBeganAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, homes := newBilling(), map[string]string{"north": "north", "south": "north"}
		sites := b.twoSites(t, homes)
		north, south := sites["north"], sites["south"]
		south.Adjust = withClocksOff(south.Adjust, time.Hour)
		south.Found().Start("south-worker")
		north.Found().Start("north-worker")
		time.Sleep(3 * time.Second)
		moveHome(sites, homes, "south")
		require.NoError(t, completeImport(t, south, "north"))

		moveHome(sites, homes, tessel.EachSite)
		b.billIn(t, north, invoice)
		require.EqualValues(t, 1, b.charges.Load())
		moveHome(sites, homes, "south")
		b.billIn(t, south, invoice)
		require.EqualValues(t, 1, b.charges.Load(), "the home ran a key that north had used meanwhile")
	})
}

func withClocksOff(adjust func(*node.Config), by time.Duration) func(*node.Config) {
	return func(cfg *node.Config) {
		adjust(cfg)
		clock := fault.NewClock(cfg.Env.Clock)
		clock.Jump(by)
		cfg.Env.Clock = clock
	}
}

// afterNorthIsGone has north run the invoice's key as the home. It returns south, which is then made the home and the only site.
// Its servers then run with the changes.
func (b *billing) afterNorthIsGone(t *testing.T, changes ...func(*node.Config)) *nodetest.Site {
	homes := map[string]string{"north": "north", "south": "north"}
	sites, _ := b.inTwoSites(t, homes)
	return b.loseNorth(t, sites, homes, changes...)
}

// loseNorth is afterNorthIsGone for sites that run.
func (b *billing) loseNorth(t *testing.T, sites map[string]*nodetest.Site, homes map[string]string, changes ...func(*node.Config)) *nodetest.Site {
	north, south := sites["north"], sites["south"]
	b.billIn(t, north, invoice)
	require.EqualValues(t, 1, b.charges.Load())
	north.Kill(north.Servers()...)

	adjust := south.Adjust
	homes["south"], south.Adjust = "south", func(cfg *node.Config) {
		adjust(cfg)
		cfg.Others = nil
		if cfg.DataDir != "" {
			_ = cfg.Env.FS.Remove(cfg.DataDir + "/key-homes") // As the manual says of a site that is gone.
			for _, change := range changes {
				change(cfg)
			}
		}
	}
	all := south.Servers()
	south.Kill(all...)
	south.Start(all...)
	return south
}

func TestANewHomeWaitsForTheKeysOfOneThatIsGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		south := b.afterNorthIsGone(t)
		b.billIn(t, south, invoice)
		b.billIn(t, south, "second")
		require.EqualValues(t, 1, b.charges.Load(), "the new home ran a key before it had the old one's")
		require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
		require.EqualValues(t, 2, b.charges.Load())
	})
}

func TestAHomeThatAloneHeardAServerWhoseClockWasAheadStillNoticesThatItsSiteBeganAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the home ran a key that north had used meanwhile")
	synctest.Test(t, func(t *testing.T) {
		b, homes := newBilling(), map[string]string{"north": tessel.EachSite, "south": tessel.EachSite}
		sites, _ := b.inTwoSites(t, homes)
		north, south := sites["north"], sites["south"]
		north.Kill("north3")
		north.Net.CutBoth("north3", "north1")
		north.Net.CutBoth("north3", "north2")
		rightClocks := north.Adjust
		north.Adjust = withClocksOff(rightClocks, time.Hour)
		north.Start("north3")
		north.Adjust = rightClocks
		time.Sleep(3 * time.Second)
		moveHome(sites, homes, "south")
		require.NoError(t, completeImport(t, south, "north"))
		north.Kill("north3")

		moveHome(sites, homes, tessel.EachSite)
		b.billIn(t, north, invoice)
		require.EqualValues(t, 1, b.charges.Load())
		moveHome(sites, homes, "south")
		b.billIn(t, south, invoice)
		require.EqualValues(t, 1, b.charges.Load(), "the home ran a key that north had used meanwhile")
	})
}
