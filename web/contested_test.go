package web_test

import "testing"

func TestTheOperatorsPageSaysWhenASecondPublisherCouldGoUnheard(t *testing.T) {
	first, second := startPair(t)
	first.publish("mast")
	b := open(t, first.page("/cluster"))
	const doubt = `cameras.textContent.includes('not known if another is sending')`
	b.await(`relays.textContent.split('Ready').length === 3 && cameras.textContent.includes('mast') && !` + doubt)
	must(t, second.process.Kill())
	b.await(doubt)
}
