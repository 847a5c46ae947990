# Bug: node recipe confirms unstored commits

The Node.js consumer in the manual can confirm a commit before an asynchronous handler has stored it.

Found on the release build of 0.2.0 by an independent tester (a model).

The bug is open. It has no expected-failure test yet.
