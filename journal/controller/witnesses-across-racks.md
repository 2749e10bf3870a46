# One rack held most witnesses

A model tester found this on the unchanged binary of 98c747e1. With nine nodes in three racks of one site, and one node in each of two other sites,
the stop of one rack ended all changes, although `can-stop` permitted it.

## Cause

With three sites, `selectWitnesses` grouped only by site. It padded the set to five with the lowest IDs of the large site, which shared a rack.

## Fix

From cluster version 5, the witnesses of a site are taken from its racks in turn. The selection is a transition of the state machine, so it needs a
gate.

## Cost

None.

## Test

The third layout of `TestWitnessesTolerateTheLossOfAnySiteOrRack`.
