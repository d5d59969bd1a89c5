package controller

import (
	"errors"
	"io/fs"

	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Plant writes a restored site's first map to a folder, and begins the control group there.
func Plant(data *datadir.Folder, m *pb.SiteMap) error {
	mark := multiraft.Seed(m.Version, m.Groups[len(m.Groups)-1].Want)
	if err := data.Save(stateFile, &pb.ControlState{Index: mark.Index, Term: mark.Term, Members: mark.Members}); err != nil {
		return err
	}
	return data.Save(topology.File, m)
}

// Stored returns the control group's state in a folder, or nil if there is none that is whole.
func Stored(data *datadir.Folder) (*pb.ControlState, error) {
	state := new(pb.ControlState)
	err := data.Load(stateFile, state)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrDamaged) {
		return nil, nil
	}
	return state, err
}
