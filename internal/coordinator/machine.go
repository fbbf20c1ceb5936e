package coordinator

import (
	"context"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
)

// checkpointBytes is the size of the commands after which the metadata group takes a checkpoint.
const checkpointBytes = 4 << 20

// metadataMachine is the replica.StateMachine of the metadata group.
type metadataMachine struct {
	service      *Service
	state        metadata.State
	appliedBytes int
}

func openMetadataMachine(service *Service, manifest []byte) (*metadataMachine, error) {
	state := metadata.NewState(service.identity.Founding)
	if manifest != nil {
		var err error
		if state, err = metadata.Decode[metadata.State](manifest); err != nil {
			return nil, err
		}
	}
	machine := &metadataMachine{service: service}
	machine.setState(state)
	return machine, nil
}

// Apply implements replica.StateMachine. A result is nil or the error that refused the command.
func (m *metadataMachine) Apply(_ uint64, commands [][]byte, results []any) {
	for index, command := range commands {
		results[index] = m.applyCommand(command)
	}
}

func (m *metadataMachine) applyCommand(data []byte) error {
	m.appliedBytes += len(data)
	command, err := metadata.Decode[metadata.Command](data)
	if err != nil {
		return err
	}
	state, err := m.state.Apply(command)
	if err != nil {
		return err
	}
	m.setState(state)
	return nil
}

func (m *metadataMachine) setState(state metadata.State) {
	m.state = state
	m.service.installCatalog(func(*metadata.Catalog) *metadata.Catalog { return state.Catalog })
	m.service.state.Set(state)
	m.service.installPublished(state.Published)
}

func (m *metadataMachine) NeedsCheckpoint() bool { return m.appliedBytes >= checkpointBytes }

func (m *metadataMachine) Checkpoint() func() (replica.Snapshot, error) {
	state := m.state
	m.appliedBytes = 0
	return func() (replica.Snapshot, error) { return replica.Snapshot{Manifest: metadata.Encode(state)}, nil }
}

func (m *metadataMachine) Close() error { return nil }

// propose commits a command through the local replica, which must be the leader.
func (s *Service) propose(ctx context.Context, command metadata.Command) error {
	result, err := s.host.Propose(ctx, replica.MetadataGroup, metadata.Encode(command))
	if refusal, isRefused := result.(error); isRefused {
		return refusal
	}
	return err
}
