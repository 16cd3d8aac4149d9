package org.guardmesh.core.crypto;

import org.guardmesh.core.crypto.VenueChange.Enrollment;

/** An enrollment with the authentic update that contains it. */
record SignedEnrollment(Enrollment enrollment, VenueUpdate update) {}
