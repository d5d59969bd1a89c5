package control

import (
	"errors"
	"io/fs"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/folder"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/sitemap"
)

// Plant writes a restored site's first map to a folder, and begins the control group there.
func Plant(data *folder.Folder, m *pb.SiteMap) error {
	mark := consensus.Seed(m.Version, m.Groups[len(m.Groups)-1].Want)
	if err := data.Save(stateFile, &pb.ControlState{Index: mark.Index, Term: mark.Term, Members: mark.Members}); err != nil {
		return err
	}
	return data.Save(sitemap.File, m)
}

// Stored returns the control group's state in a folder, or nil if there is none that is whole.
func Stored(data *folder.Folder) (*pb.ControlState, error) {
	state := new(pb.ControlState)
	err := data.Load(stateFile, state)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, folder.ErrDamaged) {
		return nil, nil
	}
	return state, err
}
