package object

import (
	"io"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// startOvertakenPut lets a PUT of current overtake one of data. finishPut waits for the result of the latter.
func (f *fixture) startOvertakenPut(data, current []byte) (finishPut func() (PutOutput, error)) {
	target := f.receiveRequest()
	f.runtime.Sleep(time.Second)
	testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.receiveRequest(), Payload: makePayload(current)}))
	var output PutOutput
	var err error
	var finished sched.Event
	f.runtime.Go(func() {
		output, err = f.gateway.Put(PutInput{Target: target, Payload: makePayload(data)})
		finished.Set()
	})
	f.runtime.Sleep(time.Second)
	f.checkContents(GetInput{}, current)
	return func() (PutOutput, error) {
		finished.Wait(f.runtime, time.Time{})
		return output, err
	}
}

func TestOvertakenPutPrecedesNextOverwrite(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		overtaken, next := f.makeData(100), f.makeData(100)
		finishPut := f.startOvertakenPut(overtaken, f.makeData(100))
		testutil.MustSucceed(f.gateway.Delete(DeleteInput{Target: f.receiveRequest()}))
		testutil.MustSucceed(finishPut())
		f.checkHead("", CodeNoSuchKey)

		finishPut = f.startOvertakenPut(overtaken, f.makeData(100))
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.receiveRequest(), Payload: makePayload(next)}))
		testutil.MustSucceed(finishPut())
		f.checkContents(GetInput{}, next)
		checkEqual(t, "version_count", len(f.readValue().Versions), 1)
	})
}

// If one counted as the next overwrite for the other, the coordinator would evaluate them in turn in a busy loop.
func TestTwoOvertakenPutsPrecedeOneOverwrite(t *testing.T) {
	testutil.SetTimeout(t, time.Minute)
	runWithBothPolicies(t, func(_ *testing.T, f *fixture) {
		second := PutInput{Target: f.receiveRequest(), Payload: makePayload(f.makeData(100))}
		finishFirstPut, next := f.startOvertakenPut(f.makeData(100), f.makeData(100)), f.makeData(100)
		var secondFinished sched.Event
		f.runtime.Go(func() {
			testutil.MustSucceed(f.gateway.Put(second))
			secondFinished.Set()
		})
		f.runtime.Sleep(time.Second)
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.receiveRequest(), Payload: makePayload(next)}))
		testutil.MustSucceed(finishFirstPut())
		secondFinished.Wait(f.runtime, time.Time{})
		f.checkContents(GetInput{}, next)
	})
}

// A noncurrent version would become current after the deletion of the next one.
func TestOvertakenPutAddsNoVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		finishPut := f.startOvertakenPut(f.makeData(100), f.makeData(100))
		startedAt := f.runtime.Now()
		_, err := finishPut()
		checkCode(t, err, CodeSlowDown)
		checkEqual(t, "wait for the refusal", f.runtime.Now().Sub(startedAt), 0)
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.receiveRequest(), Payload: makePayload(f.makeData(100))}))
		checkEqual(t, "version_count", len(f.readValue().Versions), 2)
	})
}

// delayedReader sleeps before each read.
type delayedReader struct {
	io.Reader
	runtime sched.Runtime
	delay   time.Duration
}

func (r delayedReader) Read(destination []byte) (int, error) {
	r.runtime.Sleep(r.delay)
	return r.Reader.Read(destination)
}

// The overwrites begin before the change. The first makes the waiting write repeat its attempt under the new configuration.
func TestOvertakenPutAddsNoVersionAfterVersioningIsEnabled(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		finishPut := f.startOvertakenPut(f.makeData(100), f.makeData(100))
		for _, delay := range []time.Duration{time.Second, 2 * time.Second} {
			input := PutInput{Target: f.receiveRequest(), Payload: makePayload(f.makeData(100))}
			input.Payload.Reader = delayedReader{input.Payload.Reader, f.runtime, delay}
			f.runtime.Go(func() { testutil.MustSucceed(f.gateway.Put(input)) })
		}
		f.runtime.Sleep(time.Millisecond)
		f.updateBucket(setVersioning(VersioningEnabled))
		_, err := finishPut()
		checkCode(t, err, CodeSlowDown)
		f.runtime.Sleep(5 * time.Second)
		checkEqual(t, "version_count", len(f.readValue().Versions), 3)
	})
}

// A key with one write per second has a gap of 3 s in 5% of the cases.
func TestOvertakenPutWaitsForLateOverwrite(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(_ *testing.T, f *fixture) {
		next := f.makeData(100)
		finishPut := f.startOvertakenPut(f.makeData(100), f.makeData(100))
		f.runtime.Sleep(6 * time.Second)
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.receiveRequest(), Payload: makePayload(next)}))
		testutil.MustSucceed(finishPut())
		f.checkContents(GetInput{}, next)
	})
}

func TestOvertakenPutPrecedesNoOtherWrite(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		current := f.makeData(100)
		etag := f.putObject(current).ETag
		for _, test := range []struct {
			input    PutInput
			expected Code
		}{
			// The overtaken write must not decide a condition.
			{PutInput{Conditions: WriteConditions{IfMatch: etag}}, ""},
			{PutInput{Conditions: WriteConditions{IfMatch: "*"}}, ""},
			// The bucket has no Object Lock, so the Machine refuses this overwrite.
			{PutInput{Attributes: Attributes{Lock: Lock{LegalHold: LegalHoldOn}}}, CodeInvalidRequest},
			{PutInput{Target: f.receiveRequest()}, CodeSlowDown},
		} {
			finishPut := f.startOvertakenPut(f.makeData(100), current)
			if test.input.Authorizer == nil {
				test.input.Target = f.receiveRequest()
			}
			test.input.Payload = makePayload(current)
			_, err := f.gateway.Put(test.input)
			checkCode(t, err, test.expected)
			_, err = finishPut()
			checkCode(t, err, CodeSlowDown)
			f.checkContents(GetInput{}, current)
		}
	})
}
