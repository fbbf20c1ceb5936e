package topology

import "strconv"

// ClusterVersion selects the formats of everything that a node sends to a peer or writes to a
// Raft log or a snapshot. It is the highest version that every member supports, and never decreases.
//
// A change to such a format raises maxClusterVersion. Code reads every supported format at all
// times, and writes the new one only once Map.ClusterVersion has reached it. So nodes upgrade one
// at a time, and can return to the old release until the last one has upgraded.
type ClusterVersion uint32

// MinClusterVersion is the oldest version that this build serves at. It raises an older cluster to that first.
const MinClusterVersion = ClusterVersion2

// ClusterVersion2 adds the command kinds from partition's kindConditional on, the sections of
// the partition manifest, and the fields of peer messages that name this constant.
const ClusterVersion2 ClusterVersion = 2

// ClusterVersion3 adds the command kinds, manifest sections, documents and fields of peer messages
// that name this constant.
const ClusterVersion3 ClusterVersion = 3

// ClusterVersion4 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion4 ClusterVersion = 4

// ClusterVersion5 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion5 ClusterVersion = 5

// ClusterVersion6 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion6 ClusterVersion = 6

// ClusterVersion7 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion7 ClusterVersion = 7

// ClusterVersion8 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion8 ClusterVersion = 8

// ClusterVersion9 adds the command kinds, disk formats and peer calls that name this constant.
const ClusterVersion9 ClusterVersion = 9

// maxClusterVersion is a string so that a test of upgrades can set it, with -ldflags -X.
var maxClusterVersion = "9"

// GetMaxClusterVersion returns the newest version that this build can run at.
func GetMaxClusterVersion() ClusterVersion {
	version, err := strconv.ParseUint(maxClusterVersion, 10, 32)
	if err != nil {
		panic(err)
	}
	return ClusterVersion(version)
}
