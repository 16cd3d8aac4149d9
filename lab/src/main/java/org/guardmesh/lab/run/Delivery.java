package org.guardmesh.lab.run;

/** A datagram that reached {@code receiverIds}, all of one shard, at {@code arrivalUs}. */
record Delivery(long arrivalUs, Submission datagram, int[] receiverIds, byte[] signalsDbm) {}
