package actor

import (
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// Each site keeps its own chosen keys, so two could each run one. On a cluster of several sites an action must therefore say whose its keys are.

func (a *Subject) keyRules() *pb.KeyRules {
	if a.shard.KeyRules == nil {
		return nil
	}
	return a.shard.KeyRules()
}

func siteOf(subject string) string {
	site, _, _ := strings.Cut(subject, "/")
	return site
}

// AdmitKey implements decide.Host.
func (a *Subject) AdmitKey(open kind.Open) *tesselv1.Refusal {
	action, why := a.Kind.Actions[open.Promise.Action], ""
	switch several := a.keyRules().GetSeveralSites(); {
	case action == nil:
	case open.Promise.Key != "":
		why = a.whyNoKey(action, several)
	case open.Owner != "" && siteOf(open.Owner) != siteOf(a.ID):
		why = fmt.Sprintf("the key is of %s, so a subject of that site must ask about it", open.Owner)
	case open.Owner == "" && several:
		why = "the cluster has several sites, so a lookup must name the key's owner, by AskAbout"
	default:
		why = a.whyNoKey(action, false)
	}
	if why == "" {
		return nil
	}
	return refusal.New(refusal.Invalid, "%s: %s", open.Promise.Action, why)
}

// whyNoKey goes by this host's own declaration.
func (a *Subject) whyNoKey(action *kinds.Action, severalSites bool) string {
	switch home := action.System.KeyHome; {
	case home == "" && severalSites:
		return fmt.Sprintf("the cluster has several sites, so say whose its chosen keys are: set key_home, KeyHome or keyHome to %q or to one site", kind.EachSite)
	case home != "" && home != kind.EachSite && home != siteOf(a.ID):
		return fmt.Sprintf("its chosen keys belong to site %s, so send a message to a subject there", home)
	default:
		return ""
	}
}

// keyIsBarred holds back what was decided by code that knew no better, or while declarations disagree. It lists the subject, and arranges to look again.
func (a *Subject) keyIsBarred(c *tesselv1.Commitment, action *kinds.Action) bool {
	if c.Promise.Key == "" {
		return false
	}
	rules := a.keyRules()
	why := a.whyNoKey(action, rules.GetSeveralSites())
	if homes := rules.GetForeignHomes(); why == "" && len(homes) > 0 {
		for _, name := range action.System.KeyNames(a.Kind.Name(), action.Names[0]) {
			if home := homes[name]; home != "" {
				why = fmt.Sprintf("another host says that the chosen keys of %s belong to site %s; give all hosts of all sites the same key home", name, home)
			}
		}
	}
	if why == "" && rules.GetSeveralSites() && action.System.KeyHome != kind.EachSite {
		why = whyUnaccepted(rules, action.System.KeyNames(a.Kind.Name(), action.Names[0]))
	}
	if why == "" && len(rules.GetUnimportedSites()) > 0 {
		why = whyUnimported(rules, action.System.KeyNames(a.Kind.Name(), action.Names[0]))
	}
	if home := action.System.KeyHome; why == "" && len(rules.GetUses()) > 0 && home == siteOf(a.ID) {
		why = whyUsedElsewhere(rules, action.System.KeyNames(a.Kind.Name(), action.Names[0]), home)
	}
	if why != "" {
		a.noteUnperformed(c, why)
		a.lookAgainIn(calls.Recheck)
	}
	return why != ""
}

// whyUnaccepted is for an action whose home is this site. Its system's name covers it, if no server or worker has the action itself.
func whyUnaccepted(rules *pb.KeyRules, names []string) string {
	announced := false
	for _, name := range names {
		sites, found := rules.AwaitedSites[name]
		if announced = announced || found; sites != "" {
			return fmt.Sprintf("this site is the key home of %s once every other has accepted that, and %s has not; link the sites, and give all their hosts the same key home", name, sites)
		}
	}
	if announced {
		return ""
	}
	return fmt.Sprintf("no server or worker names this site as the key home of %s, so the other sites have not been asked", strings.Join(names, " or "))
}

func whyUnimported(rules *pb.KeyRules, names []string) string {
	for _, name := range names {
		if sites := rules.UnimportedSites[name]; sites != "" {
			first, _, _ := strings.Cut(sites, ",")
			return fmt.Sprintf("this site is now the key home of %s, and %s may have used its keys; list those, and run tessel keys import FILE --from-site %s --complete", name, sites, first)
		}
	}
	return ""
}

// whyUsedElsewhere holds keys back until the servers have heard that their site is the home. Restored ones know only the uses.
func whyUsedElsewhere(rules *pb.KeyRules, names []string, home string) string {
	for _, name := range names {
		place := kind.System{Name: name}.Place()
		for _, use := range rules.Uses {
			if site := pb.SiteOfUser(use.Site); pb.IsUseOf(use.Place, place) && site != home {
				return fmt.Sprintf("%s may have used the keys of %s; once a server or worker names this site as their home, list those, and run tessel keys import FILE --from-site %[1]s --complete", site, name)
			}
		}
	}
	return ""
}
