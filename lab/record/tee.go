package record

// Tee returns a Sink that hands every event to a and then to b.
func Tee(a, b Sink) Sink { return tee{a, b} }

type tee struct{ a, b Sink }

func (t tee) Capture(e Capture)  { t.a.Capture(e); t.b.Capture(e) }
func (t tee) Carry(e Carry)      { t.a.Carry(e); t.b.Carry(e) }
func (t tee) Send(e Send)        { t.a.Send(e); t.b.Send(e) }
func (t tee) Drop(e Drop)        { t.a.Drop(e); t.b.Drop(e) }
func (t tee) Watch(e Watch)      { t.a.Watch(e); t.b.Watch(e) }
func (t tee) Deliver(e Delivery) { t.a.Deliver(e); t.b.Deliver(e) }
func (t tee) Draw(e Draw)        { t.a.Draw(e); t.b.Draw(e) }
func (t tee) Fault(e Fault)      { t.a.Fault(e); t.b.Fault(e) }
func (t tee) Status(e Status)    { t.a.Status(e); t.b.Status(e) }
