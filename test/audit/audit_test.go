package main

import (
	"testing"

	"github.com/shardline/shardline/test/audit/rig"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestThePromisesHoldThroughTheQuickScenario(t *testing.T) {
	slow.Test(t)
	options := rig.Options{Bin: t.TempDir(), Seed: 1, Rate: 50}
	if err := rig.Build(options.Bin); err != nil {
		t.Fatal(err)
	}
	report, err := rig.Quick.Run(t.TempDir(), options)
	if t.Log("\n", report); err != nil || !report.Kept() {
		t.Fatal("the audit failed: ", err)
	}
}

func FuzzParseWindow(f *testing.F) {
	f.Add("1799109895,1799109907.5,node5")
	f.Add("NaN,1")
	f.Fuzz(func(t *testing.T, text string) {
		if window, err := parseWindow("stall", text, 0); err == nil && (window.From < 0 || window.From > window.To) {
			t.Errorf("%q gave %+v", text, window)
		}
	})
}
