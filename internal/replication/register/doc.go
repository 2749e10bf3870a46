// Package register replicates records as Paxos registers, with one ballot for each partition.
//
// It knows nothing of S3: a Machine interprets commands and values. It performs no I/O itself and
// starts no goroutine. Disk, network, clock and tasks are interfaces, which the seeded simulation
// implements too. docs/protocol.md describes the protocol.
//
// Read the subpackages first. Package record has the formats. Package rules has the read rule, the rule
// for unchosen proposals and the recovery quorum, as pure functions with tables of examples.
//
// The prefix of a file names the role that it belongs to:
//
//	api, aliases   the interfaces and types that other packages use
//	*messages      the RPC methods and their wire formats
//	client_*       Client: quorum reads, writes through a coordinator, maintenance requests
//	server_*       Server: the devices of a node, their free space and their stalls
//	coordinator_*  one ballot, in this order: election, merge and catch_up; then update and propose for a write;
//	               resolve, unchosen, undecided and settlement for the proposals of earlier ballots;
//	               feed, checkpoint and synchronize in the background
//	replica_*      the acceptor of one partition on one device, and its disk layout
//	recovery_*     the return of a voter after a restart, a lost disk or a restore of the catalog
//
// The other files each hold a mechanism that several roles share:
//
//	view           passes the replies of a quorum to the read rule
//	barrier*       settles all partitions before a restricting change returns
//	abandon*       records that a failed write will never be applied
//	arrival_*      refuses a delayed write that would undo a later one
//	spans          sets of versions
//	offline        reads the disk of a stopped node
//	*_version3     mechanisms that cluster version 4 replaces
package register
