package control

import (
	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/folder"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/sitemap"
)

// Plant writes a restored site's first map to a folder, as the control group's state and as the server's own copy.
func Plant(data *folder.Folder, m *pb.SiteMap) error {
	mark := consensus.Seed(m.Version, m.Groups[len(m.Groups)-1].Want)
	if err := data.Save(stateFile, &pb.ControlState{Index: mark.Index, Term: mark.Term, Members: mark.Members, Map: m}); err != nil {
		return err
	}
	return data.Save(sitemap.File, m)
}
