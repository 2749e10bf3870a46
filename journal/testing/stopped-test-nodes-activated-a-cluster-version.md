# Stopped test nodes activated a cluster version

A model found it when `TestMovesAfterARestoreByAnEarlierReleaseWaitForTheActivationAndHeartbeats` failed under the race detector on two busy cores.

The setup closed the followers of its nodes and left their endpoints open. Those redialed, so the leader counted five upgraded nodes and activated its
version at its first check. A slow test had started only one node by then, and the start of the second waited for a majority that the test would start afterwards.

The setup now closes the endpoints too. With a pause before the start of the nodes, the old setup gave an unconfirmed leader, and the new one five outdated nodes.
